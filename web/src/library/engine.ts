import type { PlayheadError, ReadyFilm } from "./api.js";
import type { FleetClient } from "./fleet_client.js";
import type { QualitySelector } from "./quality.js";
import type { VideoPlayhead } from "./video_playhead.js";

export interface TrackSelection {
  audioTrack?: string;
  subtitleTrack?: string;
}

export interface EngineStatus {
  /** The rendition that is being loaded. The buffer may still hold the previous one. */
  rendition: string;
  /** The rendition of the picture on screen. */
  displayedRendition: string;
  /** The latest retryable error since a segment arrived. It is the reason for the state `waiting`. */
  refusal?: PlayheadError;
}

export interface EngineContext {
  video: HTMLVideoElement;
  film: ReadyFilm;
  fleet: FleetClient;
  playhead: VideoPlayhead;
  selector: QualitySelector;
  /** Aborts when the engine must close its viewing and release the video element. */
  signal: AbortSignal;
  onChange: () => void;
  onFailure: (error: PlayheadError) => void;
}

/** Gets a film's media into a video element. */
export interface Engine {
  getStatus(): EngineStatus;
  /** Returns undefined while no viewing is open. */
  getBaseUrl(): string | undefined;
  /** Returns the start of the segment that contains `positionS`, or `positionS` if the timeline is not known. */
  findSegmentStartS(positionS: number): number;
  seek(positionS: number): void;
  selectTracks(selection: TrackSelection): void;
  /** Called after each event of the video element, after a change of the selector's quality, and twice a second. */
  update(): void;
}
