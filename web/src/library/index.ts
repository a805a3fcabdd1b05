export { fetchFilm, PlayheadError } from "./api.js";
export type {
  Chapter,
  ErrorBody,
  Film,
  ReadyFilm,
  TokenSource,
  Track,
  UnplayableFilm,
  VideoRendition,
  WaitStatus,
} from "./api.js";
export { Player, type PlayerOptions, type PlayerStatus } from "./player.js";
export type { PlaybackState } from "./viewing.js";
