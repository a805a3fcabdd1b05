export { PlayheadError } from "./api.js";
export type {
  Chapter,
  ErrorBody,
  Film,
  ReadyFilm,
  SeekRange,
  Track,
  UnplayableFilm,
  VideoRendition,
  WaitStatus,
} from "./api.js";
export type { AssRenderer, AssRendererFactory, TrackSelection } from "./engine.js";
export { fetchFilm, type TokenSource } from "./fleet_client.js";
export { Player, type PlayerOptions, type PlayerStatus } from "./player.js";
export type { PlaybackState } from "./viewing.js";
export type { AssEvent, AssScript } from "./webvtt.js";
