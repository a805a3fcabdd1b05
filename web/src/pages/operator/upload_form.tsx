import { FileVideo, FolderUp } from "lucide-preact";
import type { JSX } from "preact";
import { useContext, useEffect, useRef } from "preact/hooks";

import { formatBytes } from "../shared/format.js";
import { SessionContext } from "../shared/resource.js";
import { ActionFailure, describeFailure } from "./action_button.js";
import { ProgressBar } from "./film_controls.js";
import { startUpload, useUploadStatus } from "./upload_status.js";

export function UploadForm({ onAdded }: { onAdded: () => void }): JSX.Element {
  const session = useContext(SessionContext);
  const { isRunning, progress, retriedError, error, outcomes } = useUploadStatus(session);
  const fileInput = useRef<HTMLInputElement>(null);
  const directoryInput = useRef<HTMLInputElement>(null);
  useEffect(() => directoryInput.current?.setAttribute("webkitdirectory", ""), []);
  useEffect(() => (outcomes.length > 0 ? onAdded() : undefined), [outcomes.length]);
  const uploadSelection = ({ currentTarget: input }: { currentTarget: HTMLInputElement }): void => {
    const files = [...(input.files ?? [])];
    input.value = "";
    void startUpload(session, files);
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
      {isRunning && retriedError && (
        <p class="warning" role="status">
          Retrying: {describeFailure(retriedError)}
        </p>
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
