import javascript from "@eslint/js";
import { defineConfig } from "eslint/config";
import globals from "globals";
import typescript from "typescript-eslint";

import browserSupport from "./eslint_browser_support.js";

/** src/pages/shared/polyfills.ts adds these. */
const POLYFILLED_FEATURES = ["Array.at", "String.replaceAll", "AbortSignal.throwIfAborted"];
/** The first is only assigned. Without the second, ASS subtitles stay plain. */
const OPTIONAL_FEATURES = ["HTMLMediaElement.disableRemotePlayback", "HTMLVideoElement.requestVideoFrameCallback"];

export default defineConfig(
  { ignores: ["dist", ".cache"] },
  javascript.configs.recommended,
  { files: ["**/*.js"], languageOptions: { globals: { ...globals.node, ...globals.browser } } },
  {
    files: ["src/**/*.{ts,tsx}"],
    extends: [typescript.configs.strictTypeChecked, typescript.configs.stylisticTypeChecked],
    languageOptions: { parserOptions: { projectService: true } },
    plugins: { local: { rules: { "browser-support": browserSupport } } },
    rules: {
      "local/browser-support": [
        "error",
        { chromiumVersion: 79, allowedFeatures: [...POLYFILLED_FEATURES, ...OPTIONAL_FEATURES] },
      ],
      "@typescript-eslint/explicit-function-return-type": ["error", { allowExpressions: true }],
      "@typescript-eslint/no-confusing-void-expression": ["error", { ignoreArrowShorthand: true }],
      "@typescript-eslint/restrict-template-expressions": ["error", { allowNumber: true, allowNullish: false }],
    },
  },
);
