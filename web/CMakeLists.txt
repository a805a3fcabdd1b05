set(output_directory ${PROJECT_BINARY_DIR}/share/playhead/web)
set(installed_packages ${CMAKE_CURRENT_SOURCE_DIR}/node_modules/.package-lock.json)
set(jassub node_modules/jassub/dist)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS src/* static/*)

add_custom_command(
  OUTPUT ${installed_packages}
  COMMAND npm ci --include=dev --ignore-scripts --no-audit --no-fund
  DEPENDS package-lock.json
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)

add_custom_command(
  OUTPUT ${output_directory}/index.html
  COMMAND ${CMAKE_COMMAND} -E rm -rf ${output_directory}
  COMMAND node_modules/.bin/esbuild player=src/pages/player/main.tsx operator=src/pages/operator/main.tsx
          ass_renderer=src/pages/player/ass_renderer.ts ass_worker=src/pages/player/ass_worker.ts --bundle
          --minify --format=esm --target=es2022,chrome79 --log-level=warning --outdir=${output_directory}/assets
  COMMAND ${CMAKE_COMMAND} -E copy ${jassub}/wasm/jassub-worker.wasm ${jassub}/wasm/jassub-worker-modern.wasm
          ${jassub}/default.woff2 ${output_directory}/assets
  COMMAND ${CMAKE_COMMAND} -E copy_directory static ${output_directory}
  DEPENDS ${installed_packages} ${sources} tsconfig.json
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  VERBATIM)

add_custom_target(web ALL DEPENDS ${output_directory}/index.html)
