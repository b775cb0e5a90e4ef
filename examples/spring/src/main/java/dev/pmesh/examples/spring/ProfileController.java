package dev.pmesh.examples.spring;

import java.util.Optional;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Ordinary Spring code. What a request reads labels its reply, its event and its later writes. */
@RestController
@RequestMapping(produces = "text/plain")
class ProfileController {
  private static final Logger log = LoggerFactory.getLogger(ProfileController.class);

  private final Members members;
  private final Visits visits;
  private final ViewedValues viewed;
  private final KafkaTemplate<String, String> events;

  ProfileController(
      Members members, Visits visits, ViewedValues viewed, KafkaTemplate<String, String> events) {
    this.members = members;
    this.visits = visits;
    this.viewed = viewed;
    this.events = events;
  }

  @PostMapping("/members")
  String join(@RequestBody String name, @RequestParam("faith") Optional<String> faith) {
    Member member = new Member();
    member.name = name;
    member.faith = faith.orElse(null);
    return String.valueOf(members.save(member).id);
  }

  @GetMapping("/members/{id}/name")
  String name(@PathVariable("id") long id) {
    visit(id);
    return show(members.name(id));
  }

  /** The visit is committed before the faith is read, so its table stays free of religion. */
  @GetMapping("/members/{id}/faith")
  String faith(@PathVariable("id") long id) {
    visit(id);
    return show(members.faith(id));
  }

  /** The wrong order, for comparison. The policy blocks this visit, and so keeps the table open. */
  @GetMapping("/members/{id}/faith-then-visit")
  String faithThenVisit(@PathVariable("id") long id) {
    String faith = members.faith(id);
    visit(id);
    return faith;
  }

  @GetMapping("/visits")
  String visits() {
    return String.valueOf(visits.count());
  }

  @GetMapping("/viewed")
  String viewed() {
    return viewed.findAll().stream().map(value -> value.content).collect(Collectors.joining(","));
  }

  private void visit(long member) {
    Visit visit = new Visit();
    visit.member = member;
    visits.save(visit);
  }

  private String show(String value) {
    log.info("Showing {}", value);
    events.send("profile-views", value).join();
    return value;
  }
}
