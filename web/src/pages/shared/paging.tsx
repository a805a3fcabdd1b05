import { Search } from "lucide-preact";
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";

import { updateFragment, useFragment } from "./hooks.js";
import { useResource, type Resource } from "./resource.js";

const PAGE_SIZE = 48;
const SEARCH_DEBOUNCE_MS = 150;

export interface PagedList<Page> extends Resource<Page> {
  query: string;
  offset: number;
  searchField: JSX.Element;
  pager: JSX.Element | false;
}

/**
 * Searches and pages on the server, so the cost of a list does not depend on its length. The query and the offset are
 * in the URL fragment, so going back restores them.
 */
export function usePagedList<Page extends { total_count: number }>(
  path: string,
  searchLabel: string,
  intervalMs: number,
  filter: Record<string, string> = {},
): PagedList<Page> {
  const fragment = useFragment();
  const query = fragment.get("query") ?? "";
  const offset = Math.max(Math.trunc(Number(fragment.get("offset"))) || 0, 0);
  const parameters = new URLSearchParams({ ...filter, query, offset: String(offset), limit: String(PAGE_SIZE) });
  const resource = useResource<Page>(`${path}?${parameters.toString()}`, intervalMs);
  const totalCount = resource.value?.total_count ?? 0;
  const end = Math.min(offset + PAGE_SIZE, totalCount);
  const showPage = (newOffset: number): void => updateFragment({ offset: newOffset > 0 ? String(newOffset) : "" });
  // Removals can leave the offset beyond the list's end.
  useEffect(() => {
    if (resource.value && offset > 0 && offset >= totalCount) {
      showPage(Math.floor((totalCount - 1) / PAGE_SIZE) * PAGE_SIZE);
    }
  }, [resource.value]);
  return {
    ...resource,
    query,
    offset,
    searchField: <SearchField label={searchLabel} query={query} />,
    pager: offset < end && (offset > 0 || end < totalCount) && (
      <nav class="pager" aria-label="Pages">
        <button disabled={offset === 0} onClick={() => showPage(offset - PAGE_SIZE)}>
          Previous
        </button>
        <span class="muted">{`${offset + 1}–${end} of ${totalCount}`}</span>
        <button disabled={end >= totalCount} onClick={() => showPage(end)}>
          Next
        </button>
      </nav>
    ),
  };
}

function SearchField({ label, query }: { label: string; query: string }): JSX.Element {
  const [text, setText] = useState(query);
  const timer = useRef<number>();
  useEffect(() => setText((current) => (current.trim() === query ? current : query)), [query]);
  useEffect(() => () => clearTimeout(timer.current), []);
  const scheduleSearch = (value: string): void => {
    setText(value);
    clearTimeout(timer.current);
    timer.current = setTimeout(() => updateFragment({ query: value.trim(), offset: "" }), SEARCH_DEBOUNCE_MS);
  };
  return (
    <label class="search">
      <Search size={18} />
      <input
        type="search"
        placeholder={label}
        aria-label={label}
        value={text}
        onInput={(event) => scheduleSearch(event.currentTarget.value)}
      />
    </label>
  );
}
