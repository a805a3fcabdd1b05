import { Copy, Download } from "lucide-preact";
import type { JSX } from "preact";
import { useContext, useEffect, useRef, useState } from "preact/hooks";

import { PlayheadError, rankRenditions, SOURCE_RENDITION, type ReadyFilm } from "../../library/api.js";
import type { PlayerStatus } from "../../library/index.js";
import { Timeline } from "../../library/timeline.js";
import { openViewing, type OpenReply, type OpenRequest } from "../../library/viewing_api.js";
import { formatBitRate, formatTime } from "../shared/format.js";
import { SessionContext } from "../shared/resource.js";
import { ErrorMessage } from "../shared/shell.js";
import { describeError, nameRendition } from "./messages.js";

/** The choice of the film's own file. Every other is the `rendition` of a plain link. */
const OWN_FILE = "file";
const ADAPTIVE = "auto";

interface Link {
  url: string;
  m3uUrl: string;
  startS: number;
  subtitleUrls: string[];
  /** The tracks that the film's own file and `subtitleUrls` have, in the order of a player's menus. */
  fileTracks: string[];
}

type TrackChoice = Pick<PlayerStatus, "tracks" | "audioTrack" | "subtitleTrack">;

/** Makes the tracks that the page plays the link's defaults. */
function addTrackChoice(url: string, choice?: TrackChoice): string {
  const result = new URL(url);
  const { tracks = [], audioTrack, subtitleTrack } = choice ?? {};
  if (audioTrack && !tracks.some(({ id, is_default }) => id === audioTrack && is_default)) {
    result.searchParams.set("default_audio", audioTrack);
  }
  if (
    subtitleTrack ??
    tracks.some(({ kind, is_default, is_forced }) => kind === "subtitles" && (is_default || is_forced))
  ) {
    result.searchParams.set("default_subtitles", subtitleTrack ?? "off");
  }
  return result.href;
}

/** Most players begin with a whole playlist entry, so a stream's link names the start of one. */
function describeLink(film: ReadyFilm, choice: string, reply: OpenReply, tracks?: TrackChoice): Link {
  const { file_url, playlist_url = "", m3u_url = "", subtitle_urls = [], file_tracks = [], position_s } = reply;
  const m3uUrl = addTrackChoice(m3u_url, tracks);
  const url = file_url ?? addTrackChoice(playlist_url, tracks);
  const link = { url, m3uUrl, startS: position_s, subtitleUrls: subtitle_urls, fileTracks: file_tracks };
  if (file_url !== undefined || !reply.timeline) {
    return link;
  }
  const timeline = new Timeline(reply.timeline);
  // An adaptive link's playlists can be those of `source`, whose entries are the longest.
  const hasSource = film.renditions.some(({ id }) => id === SOURCE_RENDITION);
  const rendition = choice === ADAPTIVE && hasSource ? SOURCE_RENDITION : choice;
  const startS = timeline.getStartS(timeline.findPreviousStart(rendition, timeline.findIndex(position_s)));
  const setStart = (text: string): string => text.replace(/start_ms=\d+/, `start_ms=${Math.ceil(1000 * startS)}`);
  return { ...link, url: setStart(url), m3uUrl: setStart(m3uUrl), startS };
}

/** Retries while the proxy is unavailable. An expired token is reported here, and does not end the film. */
function useLink(
  film: ReadyFilm,
  positionS: number,
  choice: string,
  tracks?: TrackChoice,
): { link?: Link; error?: PlayheadError } {
  const { fleet } = useContext(SessionContext);
  const [links, setLinks] = useState<Partial<Record<string, Link>>>({});
  const [error, setError] = useState<PlayheadError>();
  useEffect(() => {
    const opening = new AbortController();
    const kind =
      choice === OWN_FILE ? { isOriginal: true } : { rendition: choice, isPlain: true, includesTimeline: true };
    const createRequest = (): OpenRequest => ({ filmId: film.film_id, positionS, ...kind });
    setError(undefined);
    if (!links[choice]) {
      openViewing(fleet, createRequest, setError, opening.signal).then(
        (reply) =>
          reply && setLinks((previous) => ({ ...previous, [choice]: describeLink(film, choice, reply, tracks) })),
        (cause: unknown) => setError(PlayheadError.from(cause)),
      );
    }
    return () => opening.abort();
  }, [choice]);
  return { link: links[choice], error: links[choice] ? undefined : error };
}

function quoteArgument(text: string): string {
  return `'${text.replaceAll("'", "%27")}'`;
}

function listMpvTrackOptions({ fileTracks }: Link, { audioTrack, subtitleTrack }: TrackChoice): string[] {
  const formatOption = (name: string, kind: string, id?: string): string[] => {
    const ids = fileTracks.filter((listed) => listed.startsWith(`${kind}-`));
    if (id === undefined) {
      return ids.length > 0 && kind === "subtitles" ? [`--${name}=no`] : [];
    }
    return ids.includes(id) ? [`--${name}=${ids.indexOf(id) + 1}`] : [];
  };
  return [...formatOption("aid", "audio", audioTrack), ...formatOption("sid", "subtitles", subtitleTrack)];
}

function formatMpvCommand(link: Link, tracks?: TrackChoice): string {
  const subtitleOptions = link.subtitleUrls.map((subtitleUrl) => `--sub-file=${quoteArgument(subtitleUrl)}`);
  const trackOptions = tracks ? listMpvTrackOptions(link, tracks) : [];
  return ["mpv", `--start=${link.startS}`, ...trackOptions, ...subtitleOptions, quoteArgument(link.url)].join(" ");
}

interface LinkDialogProps {
  film: ReadyFilm;
  positionS: number;
  tracks?: TrackChoice;
  onClose: () => void;
}

/** Gives a link for a player that is not a browser. */
export function LinkDialog({ film, positionS, tracks, onClose }: LinkDialogProps): JSX.Element {
  const dialog = useRef<HTMLDialogElement>(null);
  const field = useRef<HTMLInputElement>(null);
  const [choice, setChoice] = useState(ADAPTIVE);
  const [copiedUrl, setCopiedUrl] = useState<string>();
  const { link, error } = useLink(film, positionS, choice, tracks);
  useEffect(() => dialog.current?.showModal(), []);
  const copyLink = (): void => {
    field.current?.select();
    // eslint-disable-next-line @typescript-eslint/no-deprecated -- navigator.clipboard exists only with HTTPS.
    setCopiedUrl(document.execCommand("copy") ? link?.url : undefined);
  };
  const start = formatTime(link?.startS ?? positionS);
  return (
    <dialog ref={dialog} class="panel" aria-labelledby="link-heading" onClose={onClose}>
      <h2 id="link-heading">Play on another device</h2>
      <select
        tabIndex={0}
        aria-label="Kind of link"
        value={choice}
        onChange={(event) => setChoice(event.currentTarget.value)}
      >
        <option value={OWN_FILE}>Own file: VLC, mpv, Kodi</option>
        <optgroup label="For a TV, an Apple device or a slow connection">
          <option value={ADAPTIVE}>Stream: automatic quality</option>
          {rankRenditions(film).map(({ id, bits_per_second }) => (
            <option key={id} value={id}>
              Stream: {nameRendition(id)} · {formatBitRate(bits_per_second)}
            </option>
          ))}
        </optgroup>
      </select>
      <p class="muted">
        {choice === OWN_FILE
          ? `This is the film’s own file, with its full picture, sound and subtitles. The link starts at the beginning; in VLC, the .m3u file starts at ${start} with your tracks, except those in separate files.`
          : `It starts at ${start}.`}{" "}
        The link works for a day on one device. Anyone who has it can watch this film.
      </p>
      <input ref={field} aria-label="Link" readOnly value={link?.url ?? ""} />
      {link && choice === OWN_FILE && (
        <details class="muted">
          <summary>Command for mpv, from {start}</summary>
          <input
            aria-label="Command for mpv"
            readOnly
            value={formatMpvCommand(link, tracks)}
            onFocus={(event) => event.currentTarget.select()}
          />
        </details>
      )}
      <ErrorMessage message={describeError(error)} />
      <div class="button-row">
        <button class="primary" disabled={!link} onClick={copyLink}>
          <Copy size={16} /> {link && copiedUrl === link.url ? "Copied" : "Copy link"}
        </button>
        {link && (
          <a class="button" href={link.m3uUrl} download>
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
