import type { AlternateAudio, Bytes, PlayheadError, ReadyFilm, SeekRange } from "./api.js";
import type { FleetClient } from "./fleet_client.js";
import type { QualitySelector } from "./quality.js";
import type { VideoPlayhead } from "./video_playhead.js";
import type { AssEvent, AssScript } from "./webvtt.js";

/** The code of an engine's failure after which the player continues without `source`. */
export const SOURCE_UNSUPPORTED = "source_unsupported";

/** Draws ASS subtitles over a video element. If a method rejects, the track continues as plain text. */
export interface AssRenderer {
  /** Each event is passed once. */
  addEvents(events: AssEvent[]): Promise<void>;
  addFonts(fonts: Bytes[]): Promise<void>;
  /** Resolves if the track turns out to be impossible to draw, with the same effect. */
  failed?: Promise<void>;
}

/** The renderer must remove itself when `signal` aborts. */
export type AssRendererFactory = (
  video: HTMLVideoElement,
  script: AssScript,
  signal: AbortSignal,
) => Promise<AssRenderer>;

export interface TrackSelection {
  audioTrack?: string;
  subtitleTrack?: string;
}

export interface EngineStatus {
  /** The rendition that is being loaded. The buffer may still hold the previous one. */
  rendition: string;
  /** The rendition of the picture on screen. */
  displayedRendition: string;
  /** The rendition of the audio track that is being loaded, if the library chooses it. */
  audioRendition?: string;
  /** The latest retryable error since a segment arrived. It is the reason for the state `waiting`. */
  refusal?: PlayheadError;
  /** Set while silence replaces damaged audio, and for a few seconds after damaged video has been skipped. */
  damage?: "audio" | "video";
}

export interface EngineContext {
  video: HTMLVideoElement;
  film: ReadyFilm;
  /** Those of the film's that have not failed in this browser. */
  alternateAudio: AlternateAudio[];
  fleet: FleetClient;
  playhead: VideoPlayhead;
  selector: QualitySelector;
  /** Aborts when the engine must close its viewing and release the video element. */
  signal: AbortSignal;
  createAssRenderer?: AssRendererFactory;
  onChange: () => void;
  /** Called when the video element's text tracks have been changed from outside. */
  onSubtitlesChosen: (id: string | undefined) => void;
  onFailure: (error: PlayheadError) => void;
}

/** Gets a film's media into a video element. */
export interface Engine {
  getStatus(): EngineStatus;
  /** Returns undefined while no viewing is open. */
  getBaseUrl(): string | undefined;
  /** Returns where an approximate seek to `positionS` starts, or undefined if only the proxy knows. */
  findStartS(positionS: number, range: SeekRange): number | undefined;
  seek(positionS: number): void;
  selectTracks(selection: TrackSelection): void;
  /** Called after each event of the video element, after a change of the selector's quality, and twice a second. */
  update(): void;
}
