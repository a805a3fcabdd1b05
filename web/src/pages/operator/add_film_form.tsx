import { Upload } from "lucide-preact";
import type { JSX } from "preact";
import { useRef, useState } from "preact/hooks";

import { PlayheadError } from "../../library/api.js";
import type { FleetClient } from "../../library/fleet_client.js";
import { useAction } from "../shared/resource.js";
import { ActionFailure, describeFailure } from "./action_button.js";

interface AddReply {
  /** Empty for a magnet link whose metadata has not arrived. A video that was not added has no `film_id`. */
  videos: { title: string; film_id: string | null }[];
  added_film_ids: string[];
}

interface Torrent {
  /** Names a file in the outcome of its request. */
  name?: string;
  body: object;
}

interface Outcome {
  text: string;
  isFailure: boolean;
}

async function addTorrent(fleet: FleetClient, { name, body }: Torrent): Promise<Outcome> {
  try {
    const { videos, added_film_ids } = await fleet.callApi<AddReply>("/v1/films", { method: "POST", body });
    const isNew = added_film_ids.length > 0;
    const films = videos.filter(({ film_id }) => film_id && (!isNew || added_film_ids.includes(film_id)));
    const titles = films.map(({ title }) => title).join(", ") || "the torrent";
    return { text: isNew ? `Added ${titles}.` : `The library already has ${titles}.`, isFailure: false };
  } catch (cause) {
    const error = PlayheadError.from(cause);
    if (error.code === "unauthorized") {
      throw error;
    }
    return { text: `${name ?? "The magnet link"} was not added: ${describeFailure(error)}`, isFailure: true };
  }
}

export function AddFilmForm({ onAdded }: { onAdded: () => void }): JSX.Element {
  const { isRunning, error, run } = useAction();
  const fileInput = useRef<HTMLInputElement>(null);
  const [magnet, setMagnet] = useState("");
  const [outcomes, setOutcomes] = useState<Outcome[]>([]);
  const addTorrents = (torrents: Torrent[]): void =>
    run(async (fleet) => {
      setOutcomes([]);
      for (const torrent of torrents) {
        const outcome = await addTorrent(fleet, torrent);
        setOutcomes((earlier) => [...earlier, outcome]);
        onAdded();
        if (!outcome.isFailure && !torrent.name) {
          setMagnet("");
        }
      }
    });
  const addMagnet = (event: Event): void => {
    event.preventDefault();
    addTorrents([{ body: { magnet: magnet.trim() } }]);
  };
  const addFiles = (input: HTMLInputElement): void => {
    addTorrents(
      [...(input.files ?? [])].map((file) => ({
        name: file.name,
        body: new Blob([file], { type: "application/x-bittorrent" }),
      })),
    );
    input.value = "";
  };
  return (
    <form class="inline-form" aria-label="Add a film" onSubmit={addMagnet}>
      <input
        placeholder="Magnet link"
        aria-label="Magnet link"
        required
        value={magnet}
        onInput={(event) => {
          setMagnet(event.currentTarget.value);
          setOutcomes([]);
        }}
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
      <ActionFailure error={error} />
      {outcomes.map(({ text, isFailure }, index) => (
        <p key={index} class={isFailure ? "error" : undefined} role={isFailure ? "alert" : "status"}>
          {text}
        </p>
      ))}
    </form>
  );
}
