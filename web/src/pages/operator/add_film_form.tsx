import { Upload } from "lucide-preact";
import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";

import { useAction } from "../shared/resource.js";
import { FailureMessage } from "./action_button.js";

interface AddReply {
  /** Empty for a magnet link whose metadata has not arrived. A video that was not added has no `film_id`. */
  videos: { title: string; film_id: string | null }[];
}

export function AddFilmForm({ onAdded }: { onAdded: () => void }): JSX.Element {
  const { isRunning, error, run } = useAction();
  const fileInput = useRef<HTMLInputElement>(null);
  const [magnet, setMagnet] = useState("");
  const [result, setResult] = useState("");
  const addTorrents = (bodies: object[]): void =>
    run(async (fleet) => {
      const titles: string[] = [];
      setResult("");
      for (const body of bodies) {
        const { videos } = await fleet.callApi<AddReply>("/v1/films", { method: "POST", body });
        titles.push(...videos.filter(({ film_id }) => film_id).map(({ title }) => title));
        setResult(`Added ${titles.join(", ") || "the torrent"}.`);
        onAdded();
      }
      setMagnet("");
    });
  const addMagnet = (event: Event): void => {
    event.preventDefault();
    addTorrents([{ magnet: magnet.trim() }]);
  };
  const addFiles = (input: HTMLInputElement): void => {
    addTorrents([...(input.files ?? [])].map((file) => new Blob([file], { type: "application/x-bittorrent" })));
    input.value = "";
  };
  return (
    <form class="add-film" aria-label="Add a film" onSubmit={addMagnet}>
      <input
        placeholder="Magnet link"
        aria-label="Magnet link"
        required
        value={magnet}
        onInput={(event) => setMagnet(event.currentTarget.value)}
      />
      <button class="primary" disabled={isRunning}>
        Add
      </button>
      <button type="button" disabled={isRunning} onClick={() => fileInput.current?.click()}>
        <Upload size={16} /> Add .torrent files
      </button>
      <input
        ref={fileInput}
        type="file"
        accept=".torrent"
        multiple
        hidden
        onChange={(event) => addFiles(event.currentTarget)}
      />
      <FailureMessage error={error} />
      {result && <p role="status">{result}</p>}
    </form>
  );
}
