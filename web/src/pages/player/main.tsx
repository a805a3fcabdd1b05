import { render, type JSX } from "preact";
import { useRef } from "preact/hooks";

import type { Film } from "../../library/index.js";
import { useFragment } from "../shared/hooks.js";
import { Shell } from "../shared/shell.js";
import { FilmList } from "./film_list.js";
import { FilmPage } from "./film_page.js";

function PlayerPages(): JSX.Element {
  const fragment = useFragment();
  const filmId = fragment.get("film");
  const listUrl = useRef("#");
  const listedFilm = useRef<Film>();
  if (listedFilm.current?.film_id !== filmId) {
    listedFilm.current = undefined;
  }
  if (!filmId) {
    listUrl.current = `#${fragment.toString()}`;
  }
  return filmId ? (
    <FilmPage key={filmId} filmId={filmId} listedFilm={listedFilm.current} listUrl={listUrl.current} />
  ) : (
    <FilmList onSelect={(film) => (listedFilm.current = film)} />
  );
}

render(
  <Shell role="viewer">
    <PlayerPages />
  </Shell>,
  document.body,
);
