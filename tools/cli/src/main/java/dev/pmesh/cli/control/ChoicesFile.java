package dev.pmesh.cli.control;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.dataformat.csv.CsvMapper;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.primitives.Ints;
import dev.pmesh.cli.Output;
import dev.pmesh.policy.Choice;
import dev.pmesh.policy.Policy;
import dev.pmesh.protocol.admin.ChoiceImport;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/** Reads members' choices from CSV, a row at a time. Each failure names the file and the row. */
record ChoicesFile(Path file, char separator, Policy policy, MemberIds ids) {
  private static final List<String> COLUMNS = List.of("member", "purpose", "choice");

  ChoiceImport read() throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IOException(file + ": is no file");
    }
    var reader =
        new CsvMapper()
            .readerFor(String[].class)
            .with(CsvSchema.emptySchema().withColumnSeparator(separator))
            .withFeatures(CsvParser.Feature.WRAP_AS_ARRAY, CsvParser.Feature.TRIM_SPACES);
    long row = 1;
    ChoiceImport all = new ChoiceImport();
    try (MappingIterator<String[]> rows = reader.readValues(file.toFile())) {
      String[] header = rows.hasNextValue() ? rows.nextValue() : new String[0];
      int[] at = positions(header);
      for (row = 2; rows.hasNextValue(); row++) {
        String[] cells = rows.nextValue();
        if (!areEmpty(cells, header.length)) {
          throw new IllegalArgumentException("it has more columns than the first row names");
        }
        if (!areEmpty(cells, 0)) {
          all.add(choice(cells, at));
        }
      }
    } catch (IllegalArgumentException | JsonProcessingException | CharConversionException e) {
      throw new IOException(file + ": row " + row + ": " + e.getMessage(), e);
    }
    return all;
  }

  private static boolean areEmpty(String[] cells, int from) {
    for (int i = from; i < cells.length; i++) {
      if (!cells[i].isEmpty()) {
        return false;
      }
    }
    return true;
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
    if (Ints.max(at) >= cells.length) {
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
