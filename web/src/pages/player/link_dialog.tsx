import { Copy, Download } from "lucide-preact";
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";

import { rankRenditions, type ReadyFilm } from "../../library/api.js";
import { postViewing, type OpenReply } from "../../library/viewing_api.js";
import { formatBitRate, formatTime } from "../shared/format.js";
import { useAction } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { describeError, nameRendition } from "./messages.js";

interface LinkDialogProps {
  film: ReadyFilm;
  positionS: number;
  onClose: () => void;
}

/** Gives a plain link for a player that is not a browser. */
export function LinkDialog({ film, positionS, onClose }: LinkDialogProps): JSX.Element {
  const dialog = useRef<HTMLDialogElement>(null);
  const field = useRef<HTMLInputElement>(null);
  const renditions = rankRenditions(film);
  // Every TV decodes H.264.
  const [rendition, setRendition] = useState(renditions.find(({ codecs }) => codecs.startsWith("avc"))?.id ?? "");
  const [links, setLinks] = useState<Partial<Record<string, OpenReply>>>({});
  const [isCopied, setCopied] = useState(false);
  const action = useAction();
  const link = links[rendition];
  useEffect(() => dialog.current?.showModal(), []);
  useEffect(() => {
    setCopied(false);
    if (!link) {
      action.run(async (fleet) => {
        const reply = await postViewing(fleet, { filmId: film.film_id, positionS, rendition, isPlain: true });
        setLinks((previous) => ({ ...previous, [rendition]: reply }));
      });
    }
  }, [rendition]);
  const copyLink = (): void => {
    field.current?.select();
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- navigator.clipboard exists only with HTTPS.
    setCopied(document.execCommand("copy"));
  };
  return (
    <dialog ref={dialog} class="panel" aria-labelledby="link-heading" onClose={onClose}>
      <h2 id="link-heading">Play on another device</h2>
      <p class="muted">
        Open this link or file in VLC, mpv, Kodi or your TV’s player. It starts at {formatTime(positionS)}, and works
        for a day on one device. Anyone who has it can watch this film.
      </p>
      <select aria-label="Link quality" value={rendition} onChange={(event) => setRendition(event.currentTarget.value)}>
        {renditions.map(({ id, bits_per_second }) => (
          <option key={id} value={id}>
            {nameRendition(id)} · {formatBitRate(bits_per_second)}
          </option>
        ))}
      </select>
      <input ref={field} aria-label="Link" readOnly value={link?.playlist_url ?? ""} />
      <ErrorMessage message={describeError(action.error)} />
      <div class="button-row">
        <button class="primary" disabled={!link} onClick={copyLink}>
          <Copy size={16} /> {isCopied ? "Copied" : "Copy link"}
        </button>
        {link && (
          <a class="button" href={link.m3u_url} download>
            <Download size={16} /> Save .m3u file
          </a>
        )}
        <button class="quiet" onClick={() => dialog.current?.close()}>
          Close
        </button>
      </div>
    </dialog>
  );
}
