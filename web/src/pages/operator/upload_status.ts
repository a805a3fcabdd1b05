/** The upload of a selection. Its state is outside the form, because it continues in the page's other views. */
import { useEffect, useState } from "preact/hooks";

import { PlayheadError } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import type { Session } from "../shared/resource.js";
import { describeFailure } from "./action_button.js";
import {
  getLocalPath,
  planUpload,
  UnfinishedUploadError,
  uploadFilm,
  type ProgressListener,
  type UploadListeners,
} from "./upload.js";

interface Outcome {
  text: string;
  isFailure: boolean;
}

interface UploadStatus {
  /** That of the session which has started the upload. */
  token?: string;
  isRunning: boolean;
  progress?: Parameters<ProgressListener>;
  retriedError?: PlayheadError;
  error?: PlayheadError;
  outcomes: Outcome[];
}

const IDLE_STATUS: UploadStatus = { isRunning: false, outcomes: [] };
const subscribers = new Set<(status: UploadStatus) => void>();
let currentStatus = IDLE_STATUS;

export function useUploadStatus({ token }: Session): UploadStatus {
  const [status, setStatus] = useState(currentStatus);
  useEffect(() => {
    subscribers.add(setStatus);
    setStatus(currentStatus);
    return () => subscribers.delete(setStatus);
  }, []);
  return status.token === token ? status : IDLE_STATUS;
}

function describeFilmFailure(path: string, cause: unknown): string {
  return cause instanceof UnfinishedUploadError
    ? `${path} is not complete: ${describeFailure(cause.lastError)}. Choose it again to resume it.`
    : `${path} was not added: ${describeFailure(PlayheadError.from(cause))}`;
}

/** One film that fails does not stop the others. */
async function uploadFiles(
  fleet: FleetClient,
  files: File[],
  listeners: UploadListeners,
  onOutcome: (outcome: Outcome) => void,
): Promise<void> {
  const { films, skipped } = await planUpload(fleet, files);
  for (const { index, reason } of skipped) {
    onOutcome({ text: `Skipped ${getLocalPath(files[index])}: ${reason}.`, isFailure: films.length === 0 });
  }
  for (const film of films) {
    try {
      const { title, hasChanged, warnings } = await uploadFilm(fleet, film, files, listeners);
      warnings.forEach((text) => onOutcome({ text, isFailure: true }));
      onOutcome({ text: hasChanged ? `Added ${title}.` : `The library already has ${title}.`, isFailure: false });
    } catch (cause) {
      if (PlayheadError.from(cause).code === "unauthorized") {
        throw cause;
      }
      onOutcome({ text: describeFilmFailure(getLocalPath(files[film.files[0].index]), cause), isFailure: true });
    }
  }
}

export async function startUpload({ fleet, token, checkError }: Session, files: File[]): Promise<void> {
  let status = IDLE_STATUS;
  const updateStatus = (changes: Partial<UploadStatus>): void => {
    currentStatus = status = { ...status, retriedError: undefined, ...changes };
    subscribers.forEach((notify) => notify(status));
  };
  const listeners: UploadListeners = {
    onProgress: (...progress) => updateStatus({ progress }),
    onRetry: (retriedError) => updateStatus({ retriedError }),
  };
  // The upload does not continue once the page is closed.
  const confirmClosing = (event: Event): void => event.preventDefault();
  addEventListener("beforeunload", confirmClosing);
  updateStatus({ token, isRunning: true });
  try {
    await uploadFiles(fleet, files, listeners, (outcome) => updateStatus({ outcomes: [...status.outcomes, outcome] }));
  } catch (cause) {
    const error = PlayheadError.from(cause);
    checkError(error);
    updateStatus({ error });
  }
  removeEventListener("beforeunload", confirmClosing);
  updateStatus({ isRunning: false });
}
