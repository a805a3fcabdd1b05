import { ArrowLeft } from "lucide-preact";
import type { JSX } from "preact";
import { useContext } from "preact/hooks";

import { usePagedList } from "../shared/paging.js";
import { SessionContext, useResource } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { getMemberName } from "../shared/sign_in.js";
import { CardGrid } from "./cards.js";
import { describeError } from "./messages.js";
import type { FilmItem, Listing } from "./titles.js";

const REFRESH_INTERVAL_MS = 5000;
const CONTINUED_FILM_COUNT = 8;
const RECENT_FILM_COUNT = 4;

function Shelf({ heading, path }: { heading: string; path: string }): JSX.Element | null {
  const items = useResource<Listing>(path, REFRESH_INTERVAL_MS).value?.items;
  return items?.length ? (
    <section class="shelf" aria-label={heading}>
      <h2>{heading}</h2>
      <CardGrid items={items} />
    </section>
  ) : null;
}

export function FilmList(): JSX.Element {
  const { token } = useContext(SessionContext);
  const list = usePagedList<Listing>("/v1/titles", "Search films", REFRESH_INTERVAL_MS);
  const isFirstPage = !list.query && list.offset === 0;
  const totalCount = list.value?.total_count;
  return (
    <>
      <div class="toolbar">
        <h1>Films</h1>
        {list.searchField}
      </div>
      <ErrorMessage message={describeError(list.error)} />
      {totalCount === 0 && (
        <p class="panel muted" role="status">
          {list.query ? `No film matches “${list.query}”.` : "No film has been added yet."}
        </p>
      )}
      {isFirstPage && getMemberName(token) !== "" && (
        <Shelf heading="Continue watching" path={`/v1/me/continue?limit=${CONTINUED_FILM_COUNT}`} />
      )}
      {isFirstPage && (totalCount ?? 0) > 2 * RECENT_FILM_COUNT && (
        <Shelf heading="Recently added" path={`/v1/titles?order=added&limit=${RECENT_FILM_COUNT}`} />
      )}
      <section class="shelf all-titles" aria-label="All titles">
        <h2>All titles</h2>
        <CardGrid items={list.value?.items} />
      </section>
      {list.pager}
    </>
  );
}

export function EpisodeList({ seriesId, listUrl }: { seriesId: string; listUrl: string }): JSX.Element {
  type Series = Listing<FilmItem> & { title: string; next_film_id?: string };
  const list = usePagedList<Series>(`/v1/series/${encodeURIComponent(seriesId)}`, "", REFRESH_INTERVAL_MS);
  const { title, items = [], next_film_id } = list.value ?? {};
  const seasons = [...new Set(items.map(({ season }) => season))];
  return (
    <>
      <div class="toolbar">
        <h1 dir="auto">{title}</h1>
        <div class="button-row">
          {next_film_id && (
            <a class="button" href={`#film=${next_film_id}`} data-initial-focus>
              Play
            </a>
          )}
          <a class="button quiet" href={listUrl}>
            <ArrowLeft size={16} /> All films
          </a>
        </div>
      </div>
      <ErrorMessage message={describeError(list.error)} />
      {seasons.map((season) => (
        <section key={season} class="shelf">
          {typeof season === "number" && <h2>{season === 0 ? "Specials" : `Season ${season}`}</h2>}
          <CardGrid items={items.filter((item) => item.season === season)} />
        </section>
      ))}
      {list.pager}
    </>
  );
}
