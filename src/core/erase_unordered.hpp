#pragma once

#include <utility>
#include <vector>

namespace playhead {

/// Erases `elements[index]` in constant time. The last element takes over `index`.
template <typename T>
void erase_unordered(std::vector<T>& elements, std::size_t index) {
  std::swap(elements[index], elements.back());
  elements.pop_back();
}

}  // namespace playhead
