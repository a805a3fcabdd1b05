import { useContext, useLayoutEffect, useRef, useState } from "preact/hooks";

import { Player, PlayheadError, type AssRendererFactory, type ReadyFilm } from "../../library/index.js";
import { SessionContext } from "../shared/resource.js";
import { getResumeRange, startPlayback, type Playback } from "./actions.js";
import { loadResumePosition, loadTrackSelection, saveProgress } from "./resume.js";
import type { FilmItem } from "./titles.js";
import { useStartingProgress } from "./use_starting_progress.js";

export interface PlaybackResult {
  playback?: Playback;
  failure?: PlayheadError;
  /** Set for a while after the renderer of styled subtitles has failed to load. */
  hasRendererFailed?: boolean;
  /** How many choices of tracks the fleet has stored. */
  savedChoiceCount?: number;
  /** Set while the member's position is unknown. Playback begins at `positionS` if they call `confirm`. */
  unknownProgress?: { positionS: number; confirm: () => void };
}

const RENDERER_NOTICE_MS = 8000;

const createAssRenderer: AssRendererFactory = async (...parameters) => {
  const url = new URL("ass_renderer.js", import.meta.url).href;
  return ((await import(url)) as typeof import("./ass_renderer.js")).createAssRenderer(...parameters);
};

/** Plays `film` in `video` from where the member left it, and keeps the member's progress. */
export function usePlayback(listed: FilmItem & ReadyFilm, video: HTMLVideoElement | null): PlaybackResult {
  // The viewing opens while the position is read, which is nearly always the listed one.
  const { film, isConfirmed, confirm } = useStartingProgress(listed);
  const session = useContext(SessionContext);
  const { fleet, token } = session;
  const [savedChoiceCount, setSavedChoiceCount] = useState(0);
  const [result, setResult] = useState<PlaybackResult>({});
  const [hasRendererFailed, setRendererFailed] = useState(false);
  /** The next episode keeps it. */
  const chosenQuality = useRef<string>();
  const createReportingRenderer: AssRendererFactory = (element, script, signal) =>
    createAssRenderer(element, script, signal).catch((error: unknown) => {
      setRendererFailed(!signal.aborted);
      setTimeout(() => setRendererFailed(false), RENDERER_NOTICE_MS);
      throw error;
    });
  // A deferred effect would delay the first request by a frame.
  useLayoutEffect(() => {
    if (!video) {
      return;
    }
    const positionS = loadResumePosition(token, film);
    const startRange = positionS > 0 ? getResumeRange(positionS) : undefined;
    const tracks = loadTrackSelection(token, film);
    const quality = film.renditions.find(({ id }) => id === chosenQuality.current)?.id;
    let player: Player;
    try {
      const options = { serverUrl: fleet.listServerUrls(), token, film, positionS, startRange, tracks, quality };
      player = new Player(video, { ...options, createAssRenderer: createReportingRenderer }, fleet);
    } catch (error) {
      setResult({ failure: PlayheadError.from(error) });
      return;
    }
    let previous = player.getStatus();
    // `played` is emptied whenever the player releases its media.
    let hasPlayed = false;
    const updateResult = (): void => {
      hasPlayed ||= video.played.length > 0;
      const status = player.getStatus();
      chosenQuality.current = status.quality;
      // An approximate start moves the position back, which must not add up over visits that play nothing.
      const progress = hasPlayed ? status : { ...status, positionS };
      saveProgress(session, previous, progress, () => setSavedChoiceCount((count) => count + 1));
      previous = progress;
      setResult({ playback: { player, status, video }, failure: status.failure });
    };
    player.addEventListener("change", updateResult);
    video.onvolumechange = updateResult;
    updateResult();
    return () => player.destroy();
  }, [video, film, fleet]);
  useLayoutEffect(
    () => (video && isConfirmed ? startPlayback({ video }) : undefined),
    [video, film, fleet, isConfirmed],
  );
  return isConfirmed
    ? { ...result, hasRendererFailed, savedChoiceCount }
    : { failure: result.failure, unknownProgress: confirm && { positionS: loadResumePosition(token, film), confirm } };
}
