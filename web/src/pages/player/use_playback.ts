import { useContext, useEffect, useState } from "preact/hooks";

import { Player, PlayheadError, type ReadyFilm } from "../../library/index.js";
import { SessionContext } from "../shared/resource.js";
import { getResumeRange, startPlayback, type Playback } from "./actions.js";
import { loadResumePosition, loadTrackSelection, saveProgress } from "./resume.js";

export interface PlaybackResult {
  playback?: Playback;
  failure?: PlayheadError;
}

/** Plays `film` in `video` from where the member left it, and keeps the member's progress. */
export function usePlayback(film: ReadyFilm, video: HTMLVideoElement | null): PlaybackResult {
  const { fleet, token } = useContext(SessionContext);
  const [result, setResult] = useState<PlaybackResult>({});
  useEffect(() => {
    if (!video) {
      return;
    }
    const positionS = loadResumePosition(film);
    const startRange = positionS > 0 ? getResumeRange(positionS) : undefined;
    const tracks = loadTrackSelection(film);
    let player: Player;
    try {
      player = new Player(video, { serverUrl: fleet.listServerUrls(), token, film, positionS, startRange, tracks });
    } catch (error) {
      setResult({ failure: PlayheadError.from(error) });
      return;
    }
    let previous = player.getStatus();
    const updateResult = (): void => {
      const status = player.getStatus();
      // An approximate start moves the position back, which must not add up over visits that play nothing.
      const progress = video.played.length > 0 ? status : { ...status, positionS };
      saveProgress(previous, progress);
      previous = progress;
      setResult({ playback: { player, status, video }, failure: status.failure });
    };
    player.addEventListener("change", updateResult);
    video.onvolumechange = updateResult;
    startPlayback({ video });
    updateResult();
    return () => player.destroy();
  }, [video, film, fleet]);
  return result;
}
