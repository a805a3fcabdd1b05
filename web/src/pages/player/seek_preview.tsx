import type { JSX } from "preact";

import type { ReadyFilm, Thumbnails } from "../../library/api.js";
import { formatShare, formatTime } from "../shared/format.js";
import { useImageUrl } from "./use_image_url.js";

const SHEET_RETRY_INTERVAL_MS = 1000;

/** Nothing is drawn until the sheet has been made, which its first request causes. */
function Thumbnail({ thumbnails, positionS }: { thumbnails: Thumbnails; positionS: number }): JSX.Element | null {
  const { url_template, interval_s, count, column_count, row_count, width, height } = thumbnails;
  const index = Math.min(Math.floor(positionS / interval_s), count - 1);
  const sheet = Math.floor(index / (column_count * row_count));
  const url = useImageUrl(url_template.replace("{sheet}", String(sheet)), SHEET_RETRY_INTERVAL_MS);
  const [column, row] = [index % column_count, Math.floor(index / column_count) % row_count];
  const background = `url(${url ?? ""}) ${-column * width}px ${-row * height}px`;
  return url ? <div class="thumbnail" style={{ width: `${width}px`, height: `${height}px`, background }} /> : null;
}

/** The time and the picture at a point of the seek bar. */
export function SeekPreview({ film, positionS }: { film: ReadyFilm; positionS: number }): JSX.Element {
  const marginPx = (film.thumbnails?.width ?? 64) / 2;
  const left = `clamp(${marginPx}px, ${formatShare(positionS, film.duration_s)}, 100% - ${marginPx}px)`;
  return (
    <div class="seek-preview" style={{ left }} aria-hidden>
      {film.thumbnails && <Thumbnail thumbnails={film.thumbnails} positionS={positionS} />}
      <span>{formatTime(positionS)}</span>
    </div>
  );
}
