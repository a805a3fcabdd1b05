import { render, type JSX } from "preact";

import { useFragment } from "../shared/hooks.js";
import { Shell } from "../shared/shell.js";
import { FilmList } from "./film_list.js";
import { FilmPage } from "./film_page.js";

function PlayerApp(): JSX.Element {
  const filmId = useFragment().get("film");
  return <Shell role="viewer">{filmId ? <FilmPage key={filmId} filmId={filmId} /> : <FilmList />}</Shell>;
}

render(<PlayerApp />, document.body);
