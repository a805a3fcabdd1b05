import { FileVideo, FolderUp } from "lucide-preact";
import type { JSX } from "preact";
import { useEffect, useRef, useState } from "preact/hooks";

import { PlayheadError } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { formatBytes } from "../shared/format.js";
import { useAction } from "../shared/resource.js";
import { ActionFailure, describeFailure } from "./action_button.js";
import { ProgressBar } from "./film_controls.js";
import { getLocalPath, planUpload, uploadFilm, type ProgressListener } from "./upload.js";

interface Outcome {
  text: string;
  isFailure: boolean;
}

/** One film that fails does not stop the others. */
async function uploadFiles(
  fleet: FleetClient,
  files: File[],
  onProgress: ProgressListener,
  onOutcome: (outcome: Outcome) => void,
): Promise<void> {
  const { films, skipped } = await planUpload(fleet, files);
  for (const { index, reason } of skipped) {
    onOutcome({ text: `Skipped ${getLocalPath(files[index])}: ${reason}.`, isFailure: films.length === 0 });
  }
  for (const film of films) {
    try {
      const { title, hasChanged, warnings } = await uploadFilm(fleet, film, files, onProgress);
      warnings.forEach((text) => onOutcome({ text, isFailure: true }));
      onOutcome({ text: hasChanged ? `Added ${title}.` : `The library already has ${title}.`, isFailure: false });
    } catch (cause) {
      const error = PlayheadError.from(cause);
      if (error.code === "unauthorized") {
        throw error;
      }
      const path = getLocalPath(files[film.files[0].index]);
      onOutcome({ text: `${path} was not added: ${describeFailure(error)}`, isFailure: true });
    }
  }
}

export function UploadForm({ onAdded }: { onAdded: () => void }): JSX.Element {
  const { isRunning, error, run } = useAction();
  const fileInput = useRef<HTMLInputElement>(null);
  const directoryInput = useRef<HTMLInputElement>(null);
  const [progress, setProgress] = useState<Parameters<ProgressListener>>();
  const [outcomes, setOutcomes] = useState<Outcome[]>([]);
  useEffect(() => directoryInput.current?.setAttribute("webkitdirectory", ""), []);
  const uploadSelection = ({ currentTarget: input }: { currentTarget: HTMLInputElement }): void => {
    const files = [...(input.files ?? [])];
    input.value = "";
    setOutcomes([]);
    setProgress(undefined);
    const addOutcome = (outcome: Outcome): void => {
      setOutcomes((earlier) => [...earlier, outcome]);
      onAdded();
    };
    // The upload continues in another view of the page, but not once the page is closed.
    const confirmClosing = (event: Event): void => event.preventDefault();
    addEventListener("beforeunload", confirmClosing);
    run((fleet) =>
      uploadFiles(fleet, files, (...values) => setProgress(values), addOutcome).finally(() =>
        removeEventListener("beforeunload", confirmClosing),
      ),
    );
  };
  return (
    <section class="inline-form" aria-label="Upload films">
      <button type="button" disabled={isRunning} onClick={() => fileInput.current?.click()}>
        <FileVideo size={16} /> Upload files
      </button>
      <button type="button" disabled={isRunning} onClick={() => directoryInput.current?.click()}>
        <FolderUp size={16} /> Upload a directory
      </button>
      <input ref={fileInput} type="file" name="videos" multiple hidden onChange={uploadSelection} />
      <input ref={directoryInput} type="file" name="directory" hidden onChange={uploadSelection} />
      {isRunning && progress && (
        <div class="info upload-progress">
          <p class="fact" dir="auto">
            {progress[0]} · {formatBytes(progress[1])} of {formatBytes(progress[2])}
          </p>
          <ProgressBar label="Upload" value={progress[1]} limit={progress[2]} />
        </div>
      )}
      <ActionFailure error={error} />
      {outcomes.map(({ text, isFailure }, index) => (
        <p key={index} class={isFailure ? "error" : undefined} role={isFailure ? "alert" : "status"}>
          {text}
        </p>
      ))}
    </section>
  );
}
