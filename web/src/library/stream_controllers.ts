import Hls, { AudioStreamController, SubtitleStreamController } from "hls.js";
import type { BaseStreamController, HlsConfig, Level, MediaFragment } from "hls.js";

// eslint-disable-next-line @typescript-eslint/no-explicit-any -- TypeScript requires this signature of a mixin's base.
type ControllerClass = new (...parameters: any[]) => BaseStreamController;

function skipPassedSegments<Base extends ControllerClass>(base: Base, getPlayheadIndex: () => number): Base {
  return class extends base {
    protected override loadFragment(fragment: MediaFragment, level: Level, targetBufferTime: number): void {
      const index = Math.max(fragment.sn, getPlayheadIndex());
      super.loadFragment(level.details?.fragments.at(index) ?? fragment, level, targetBufferTime);
    }
  };
}

/**
 * Returns hls.js controllers that never request a segment behind the playhead, for which no run exists. Unmodified,
 * they start with the previous subtitle segment after every seek, and the previous audio segment near a boundary.
 */
export function createStreamControllers(getPlayheadIndex: () => number): Partial<HlsConfig> {
  return {
    streamController: skipPassedSegments(Hls.DefaultConfig.streamController, getPlayheadIndex),
    audioStreamController: skipPassedSegments(AudioStreamController, getPlayheadIndex),
    subtitleStreamController: skipPassedSegments(SubtitleStreamController, getPlayheadIndex),
  };
}
