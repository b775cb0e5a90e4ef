package dev.pmesh.cli.control;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import dev.pmesh.cli.Output;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;

/** Reads members' choices from CSV, a row at a time. Each failure names the file and the row. */
record ChoicesFile(Path file, char separator, Policy policy, MemberIds ids) {
  private static final List<String> COLUMNS = List.of("member", "purpose", "choice");

  /** Gives the number of choices. */
  long read(Consumer<Choice> out) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + ": is no file");
    }
    var reader =
        new CsvMapper()
            .readerFor(String[].class)
            .with(CsvSchema.emptySchema().withColumnSeparator(separator))
            .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.TRIM_SPACES);
    long row = 1;
    long count = 0;
    Set<Long> erased = new HashSet<>();
    try (MappingIterator<String[]> rows = reader.readValues(file.toFile())) {
      String[] header = rows.hasNextValue() ? rows.nextValue() : new String[0];
      int[] at = positions(header);
      for (row = 2; rows.hasNextValue(); row++) {
        String[] cells = rows.nextValue();
        if (!Arrays.stream(cells).skip(header.length).allMatch(String::isEmpty)) {
          throw new IllegalArgumentException("it has more columns than the first row names");
        }
        if (!Arrays.stream(cells).allMatch(String::isEmpty)) {
          Choice choice = choice(cells, at);
          if (choice.action() == Choice.Action.ERASE) {
            erased.add(choice.member());
          } else if (choice.action() == Choice.Action.GRANT && erased.contains(choice.member())) {
            throw new IllegalArgumentException(
                "a grant cannot follow its member's erasure in one file; import it afterwards");
          }
          out.accept(choice);
          count++;
        }
      }
    } catch (IllegalArgumentException | JsonProcessingException | CharConversionException e) {
      throw new IOException(file + ": row " + row + ": " + e.getMessage(), e);
    }
    return count;
  }

  private static int[] positions(String[] header) {
    List<String> names = Arrays.stream(header).map(name -> name.toLowerCase(Locale.ROOT)).toList();
    if (COLUMNS.stream().anyMatch(column -> Collections.frequency(names, column) != 1)) {
      throw new IllegalArgumentException(
          "it must name the columns member, purpose and choice, once each; see also --separator");
    }
    return COLUMNS.stream().mapToInt(names::indexOf).toArray();
  }

  private Choice choice(String[] cells, int[] at) {
    if (Arrays.stream(at).anyMatch(position -> position >= cells.length)) {
      throw new IllegalArgumentException("it has too few columns");
    }
    String member = cells[at[0]];
    Choice choice =
        switch (cells[at[2]].toLowerCase(Locale.ROOT)) {
          case "grant" -> ids.reading().grant(member, cells[at[1]]);
          case "withdraw" -> ids.reading().withdraw(member, cells[at[1]]);
          case "erase" -> erasure(member, cells[at[1]]);
          default ->
              throw new IllegalArgumentException(
                  "the choice is grant, withdraw or erase, not '"
                      + Output.printable(cells[at[2]])
                      + "'");
        };
    choice.requireAskedBy(policy);
    return choice;
  }

  private Choice erasure(String member, String purpose) {
    if (!purpose.isEmpty()) {
      throw new IllegalArgumentException(
          "an erasure is of all purposes, so leave that column empty");
    }
    return ids.reading().erase(member);
  }
}
