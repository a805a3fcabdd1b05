import type { JSX } from "preact";
import { useState } from "preact/hooks";

import { useResource, type Resource } from "./hooks.js";
import { SearchField } from "./shell.js";

const PAGE_SIZE = 48;

export interface PagedList<Page> extends Resource<Page> {
  query: string;
  searchField: JSX.Element;
  pager: JSX.Element | false;
}

/** Searches and pages on the server, so the cost of a list does not depend on its length. */
export function usePagedList<Page extends { total_count: number }>(
  path: string,
  searchLabel: string,
  intervalMs: number,
): PagedList<Page> {
  const [{ query, offset }, setSelection] = useState({ query: "", offset: 0 });
  const parameters = `query=${encodeURIComponent(query)}&offset=${offset}&limit=${PAGE_SIZE}`;
  const resource = useResource<Page>(`${path}?${parameters}`, intervalMs);
  const totalCount = resource.value?.total_count ?? 0;
  const end = Math.min(offset + PAGE_SIZE, totalCount);
  return {
    ...resource,
    query,
    searchField: <SearchField label={searchLabel} onSearch={(text) => setSelection({ query: text, offset: 0 })} />,
    pager: (offset > 0 || end < totalCount) && (
      <nav class="pager" aria-label="Pages">
        <button disabled={offset === 0} onClick={() => setSelection({ query, offset: offset - PAGE_SIZE })}>
          Previous
        </button>
        <span class="muted">{`${offset + 1}–${end} of ${totalCount}`}</span>
        <button disabled={end >= totalCount} onClick={() => setSelection({ query, offset: end })}>
          Next
        </button>
      </nav>
    ),
  };
}
