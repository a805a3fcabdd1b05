import { render, type JSX } from "preact";
import { useRef } from "preact/hooks";

import { useFragment } from "../shared/hooks.js";
import { Shell } from "../shared/shell.js";
import { FilmList } from "./film_list.js";
import { FilmPage } from "./film_page.js";

function PlayerPages(): JSX.Element {
  const fragment = useFragment();
  const filmId = fragment.get("film");
  const listUrl = useRef("#");
  if (!filmId) {
    listUrl.current = `#${fragment.toString()}`;
  }
  return filmId ? <FilmPage key={filmId} filmId={filmId} listUrl={listUrl.current} /> : <FilmList />;
}

render(
  <Shell role="viewer">
    <PlayerPages />
  </Shell>,
  document.body,
);
