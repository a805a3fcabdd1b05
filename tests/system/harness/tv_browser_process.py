"""Shows a page in Qt WebEngine, and answers each JSON command on standard input with one line of JSON."""

import json
import sys
from typing import Any

from PyQt5.QtCore import QSocketNotifier, Qt, QUrl
from PyQt5.QtTest import QTest
from PyQt5.QtWebEngineWidgets import QWebEnginePage, QWebEngineProfile, QWebEngineView
from PyQt5.QtWidgets import QApplication


class LoggingPage(QWebEnginePage):
    def javaScriptConsoleMessage(self, level: Any, message: str, line_number: int, source: str) -> None:
        print(f"console: {message} ({source}:{line_number})", file=sys.stderr, flush=True)


def send_reply(value: Any) -> None:
    print(json.dumps(value), flush=True)


def run_command(view: QWebEngineView) -> None:
    line = sys.stdin.readline()
    if not line:
        QApplication.quit()
        return
    name, argument = json.loads(line)
    if name == "script":
        view.page().runJavaScript(argument, send_reply)
    elif name == "key":
        QTest.keyClick(view.focusProxy(), getattr(Qt, f"Key_{argument}"))
        send_reply(None)
    else:
        send_reply(view.grab().save(argument))


def main() -> None:
    application = QApplication(sys.argv[:1])
    view = QWebEngineView()
    view.setPage(LoggingPage(QWebEngineProfile(application), view))
    view.resize(1280, 720)
    view.loadFinished.connect(send_reply)
    view.load(QUrl(sys.argv[1]))
    view.loadFinished.connect(lambda: view.loadFinished.disconnect())
    view.show()
    notifier = QSocketNotifier(sys.stdin.fileno(), QSocketNotifier.Read)
    notifier.activated.connect(lambda: run_command(view))
    application.exec()


if __name__ == "__main__":
    main()
