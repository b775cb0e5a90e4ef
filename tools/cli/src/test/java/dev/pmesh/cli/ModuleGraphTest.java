package dev.pmesh.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.xpath.XPathConstants;
import javax.xml.xpath.XPathFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.w3c.dom.Document;
import org.w3c.dom.NodeList;

/** Holds each library to the modules and heavy dependencies that it may bring into a service. */
class ModuleGraphTest {
  private static final String OURS = "pmesh-";
  private static final String HEAVY =
      "(ratis|kafka|calcite|postgresql|jetty|bcpkix|netty|byte-buddy)[-_]?.*";
  private static final String SHIPPED =
      "/project/dependencies/dependency[not(scope='test' or scope='provided')]/artifactId";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      emptyValue = "",
      textBlock =
          """
          policy   | ''
          checker  | ''
          agent    | ''
          traffic  | ''
          protocol | policy
          enforcer | policy protocol
          weaver   | agent byte-buddy byte-buddy-agent enforcer policy protocol
          exits    | agent byte-buddy byte-buddy-agent enforcer policy protocol weaver
          grpc     | agent byte-buddy byte-buddy-agent enforcer exits policy protocol traffic weaver
          http     | agent byte-buddy byte-buddy-agent enforcer exits policy protocol weaver
          kafka    | agent byte-buddy byte-buddy-agent enforcer kafka-clients policy protocol weaver
          sql      | calcite-core
          jdbc     | agent byte-buddy byte-buddy-agent calcite-core enforcer policy postgresql protocol sql weaver
          spring   | agent byte-buddy byte-buddy-agent calcite-core enforcer exits http jdbc kafka kafka-clients policy postgresql protocol sql weaver
          audit    | policy protocol
          """)
  void aModuleBringsInOnlyWhatItsLayerAllows(String module, String allowed) throws Exception {
    assertThat(String.join(" ", broughtInBy(module))).isEqualTo(allowed);
  }

  private static Set<String> broughtInBy(String module) throws Exception {
    Path pom =
        Stream.of("core", "adapters", "servers", "evidence", ".")
            .map(group -> Path.of(System.getProperty("pmesh.root"), group, module, "pom.xml"))
            .filter(Files::exists)
            .findFirst()
            .orElseThrow();
    Document parsed = DocumentBuilderFactory.newInstance().newDocumentBuilder().parse(pom.toFile());
    NodeList artifacts =
        (NodeList)
            XPathFactory.newInstance().newXPath().evaluate(SHIPPED, parsed, XPathConstants.NODESET);
    Set<String> found = new TreeSet<>();
    for (int i = 0; i < artifacts.getLength(); i++) {
      String artifact = artifacts.item(i).getTextContent();
      if (artifact.startsWith(OURS)) {
        found.add(artifact.substring(OURS.length()));
        found.addAll(broughtInBy(artifact.substring(OURS.length())));
      } else if (artifact.matches(HEAVY)) {
        found.add(artifact);
      }
    }
    return found;
  }
}
