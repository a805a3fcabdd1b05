import { useContext, useLayoutEffect, useState } from "preact/hooks";

import { PlayheadError, type ReadyFilm } from "../../library/index.js";
import { UNHELD_REQUEST_TIMEOUT_MS } from "../../library/fleet_client.js";
import { SessionContext } from "../shared/resource.js";
import { getMemberName } from "../shared/sign_in.js";
import { getItemPath, type FilmItem } from "./titles.js";

const RETRY_INTERVAL_MS = 1000;
const PROGRESS_KEYS = ["position_s", "audio_track", "subtitle_track"] as const;

export interface StartingProgress {
  /** The film with the latest progress that the page has. It stays the same object while that is unchanged. */
  film: FilmItem & ReadyFilm;
  /** Playback stores a position, so it begins only when the fleet or the member has confirmed the start. */
  isConfirmed: boolean;
  /** Set while the fleet cannot tell the member's position. */
  confirm?: () => void;
}

/** Reads the member's progress anew, since `listed` may be a copy from before they watched on another device. */
export function useStartingProgress(listed: FilmItem & ReadyFilm): StartingProgress {
  const { fleet, token, checkError } = useContext(SessionContext);
  const [read, setRead] = useState<{ listed: FilmItem; progress: StartingProgress }>();
  const isStoredInBrowser = getMemberName(token) === "";
  useLayoutEffect(() => {
    let timer: number;
    let isReading = true;
    const stopReading = (): void => {
      isReading = false;
      clearTimeout(timer);
    };
    const confirmStart = (film: FilmItem & ReadyFilm): void => {
      stopReading();
      setRead({ listed, progress: { film, isConfirmed: true } });
    };
    const applyReply = (stored?: FilmItem): void => {
      if (stored?.is_progress_known) {
        const isUnchanged = stored.state !== "ready" || PROGRESS_KEYS.every((key) => stored[key] === listed[key]);
        confirmStart(isUnchanged ? listed : stored);
      } else {
        setRead({ listed, progress: { film: listed, isConfirmed: false, confirm: () => confirmStart(listed) } });
        timer = setTimeout(sendRequest, RETRY_INTERVAL_MS);
      }
    };
    const sendRequest = (): void =>
      void fleet
        .callApi<FilmItem>(getItemPath(listed.film_id), { timeoutMs: UNHELD_REQUEST_TIMEOUT_MS })
        .catch((error: unknown) => {
          checkError(PlayheadError.from(error));
          return undefined;
        })
        .then((stored) => isReading && applyReply(stored));
    if (!isStoredInBrowser) {
      sendRequest();
    }
    return stopReading;
  }, [listed, fleet]);
  return read?.listed === listed ? read.progress : { film: listed, isConfirmed: isStoredInBrowser };
}
