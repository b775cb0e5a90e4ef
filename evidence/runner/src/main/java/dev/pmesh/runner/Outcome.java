package dev.pmesh.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/** How a job ended, and each of its tests. */
record Outcome(String name, boolean passed, Costs.Cost cost, Path log, List<Case> cases) {
  enum Verdict {
    PASSED,
    FAILED,
    SKIPPED
  }

  record Case(String name, Verdict verdict, String trace) {}

  /** The tests in a job's report. Scripts write none. */
  static List<Case> cases(Path report) throws IOException {
    return Files.exists(report)
        ? Xml.read(report).elements("//testcase").stream().map(Outcome::read).toList()
        : List.of();
  }

  private static Case read(Element test) {
    String name = test.getAttribute("classname") + "." + test.getAttribute("name");
    for (String tag : List.of("failure", "error")) {
      Node failure = test.getElementsByTagName(tag).item(0);
      if (failure != null) {
        return new Case(name, Verdict.FAILED, failure.getTextContent());
      }
    }
    boolean skipped = test.getElementsByTagName("skipped").getLength() > 0;
    return new Case(name, skipped ? Verdict.SKIPPED : Verdict.PASSED, "");
  }
}
