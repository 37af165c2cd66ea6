"""The tests of both meshes that only the planned one fails, by cause. The README lists each cause."""

GAPS = {
    "a relay that dies with its children's values has confirmed them, and nobody asks for them again": [
        "a_dead_relay_costs_only_its_own_reading[1.0-gateway's neighbour]",
        *(
            f"a_dead_relay_costs_only_its_own_reading[3.0-{which}]"
            for which in ("gateway's neighbour", "second hop", "end of the spine", "forwarder")
        ),
        *(f"a_rebooted_relay_rejoins[{away}-gateway's neighbour]" for away in (0.01, 1, 6, 20)),
    ],
    "where the trunk keeps breaking, the fallback cannot carry all that it drops": [
        "a_dead_zone_that_moves_costs_only_the_sensors_in_it",
        "several_of_the_gateways_links_die_and_cost_nothing",
        "a_very_low_threshold_is_decided_in_a_deep_mesh[8]",
    ],
    "the installed schedule follows a wrong survey until the first measured one starts": [
        "no_round_after_the_first_lacks_one_sensor_in_a_hundred_on_a_wrong_survey",
    ],
    "all repair waits for the gateway to notice, and for its downlink": [
        "a_neighbour_of_the_gateway_with_a_new_battery_takes_the_shifts",
        "a_revision_takes_effect_in_time_and_costs_no_sensor_that_it_does_not_touch[add_gateway-2]",
        "an_outage_delays_no_verdict_and_its_end_costs_nothing[links-10]",
        "an_outage_delays_no_verdict_and_its_end_costs_nothing[power-10]",
        "the_post_regains_its_pace_after_a_storm",
    ],
    "an aggregator that dies between two passes leaves no time for a third": [
        "a_round_of_many_doubts_is_exact_though_the_spines_end_dies_after_its_report[6.5]",
    ],
    "some sensors are still out 150 rounds after a storm of faults": [
        "the_mesh_recovers[a dense chain with two gateways]",
        "the_mesh_recovers_from_faults_that_once_kept_sensors_out[103286]",
    ],
    "a census is dear": [
        "every_round_stays_under_a_fifth_of_raw_and_the_run_under_twelve_percent",
    ],
}

NOT_PLAYED = {
    # Both meshes fail these, and grown trees' `known_issue` marks stand for both.
    "a_gateway_gets_all_its_sensors_back_at_once[power]",
    "a_gateway_gets_all_its_sensors_back_at_once[wire]",
    "a_gateways_outage_keeps_its_neighbour_under_a_fifth_of_raw",
    "a_reboot_costs_under_10_000_uc_in_all",
    "a_revision_on_a_wrong_survey_costs_no_sensor_that_it_does_not_touch",
    "a_row_of_orphans_is_back_in_the_round_after_their_parents_death",
    "a_span_that_dies_soon_after_its_neighbours_return_takes_none_of_its_sensors[14]",
    "a_star_stays_under_a_fifth_of_raw",
    "batteries_last_three_years_with_a_k_of_1000",
    "evenly_spread_readings_are_decided_in_a_deep_mesh",
    "fades_on_a_wrong_survey_cost_little_coverage",
    "links_that_follow_distance_stay_under_a_fifth_of_raw_with_two_gateways",
    "no_round_passes_a_fifth_of_raw_on_a_wrong_survey_while_relays_reboot",
    "relays_that_die_on_a_wrong_survey_cost_only_their_own_readings",
    "the_bridges_first_rounds_stay_under_a_tenth_of_raw",
    "the_median_sensor_of_a_dense_mesh_lasts_three_years",
    "the_mesh_covers_nine_sensors_in_ten_between_a_storms_worst_bursts",
    "whichever_sensor_of_the_spine_dies_costs_only_its_own_reading",
    # These are longer cases of tests that are played, and would add minutes to the suite.
    "24_000_sensors_on_one_gateway_lose_under_one_reading_in_a_hundred",
    "a_very_low_threshold_is_decided_in_a_deep_mesh[31]",
    "forty_channels_lose_no_reading_through_a_change_of_tree",
    "forty_channels_stay_under_a_fifth_of_raw[34]",
    *(
        f"no_round_of_a_hand_back_loses_one_sensor_in_a_hundred[{case}]"
        for case in ("603-50", "644-25", "707-25", "630-12", "620-12")
    ),
    "the_hand_back_on_a_bridge_is_over_within_twelve_rounds",
    # The schedule of so short a round has no relay.
    "a_dead_relay_is_routed_round_in_rounds_of_any_length[1-12-5]",
    # The survey gives this site the planned mesh anyway.
    "links_that_follow_distance_are_covered_for_under_a_fifth_of_raw",
}
